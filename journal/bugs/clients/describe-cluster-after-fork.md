# flatlog_client_describe_cluster used an inherited client

Suspected by an independent model tester of the client libraries, and reproduced by the test below.

**Cause.** It lacked the fork check of the other functions. So a child got the parent's state, and took a mutex that a
thread of the parent may have held at the fork.

**Fix.** It reports `FLATLOG_ERROR_UNAVAILABLE`, and names the fork. It costs nothing.

**Test.** `test_c_client_survives_a_fork_and_works_in_an_exit_handler` checks the message.
