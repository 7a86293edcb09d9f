# The example gateways left the holds of declined payments open

Found by an independent model tester. After a pause across the end of the id window, 256 holds stayed open, and the exit status was 0.

**Cause.** The `adjust` had the payment's time, so it got `id_too_old`, and its result was ignored.

**Fix.** It has the present time, and follows any decline whose result shows an open hold, so a later run releases it too. A hold that stays open fails the run.

**Test.** `test_hold_of_a_killed_run_binds_the_merchant_and_is_released_when_too_old`.
