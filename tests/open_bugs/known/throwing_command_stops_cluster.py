"""One command for which apply_command throws stops every replica, again at each restart.

--control sends a valid one.
"""

from failing_command import check_command
from harness import parse_arguments

check_command(b"count" if parse_arguments(__doc__).control else b"Throw")
