"""The origin times that docs/guide/ledger.md accepts."""

from dataclasses import dataclass, field

MAX_ORIGIN_LEAD_S = 60
LAG_STEP_S = 30
MAX_RANGE_COUNT = 8


@dataclass
class Window:
    now_s: int = 0
    retention_s: int = 0
    start_s: int = 0
    lag_s: int = 0
    ranges: list[tuple[int, int]] = field(default_factory=list)  # The first and last forgotten time, ascending.

    def advance_time(self, now_s: int, retention_s: int) -> None:
        self.now_s, self.retention_s, self.start_s = now_s, retention_s, max(self.start_s, now_s - retention_s)

    def is_too_new(self, time_s: int) -> bool:
        return time_s > self.now_s + self.lag_s + MAX_ORIGIN_LEAD_S

    def is_too_old(self, time_s: int) -> bool:
        return time_s < self.start_s or self._is_forgotten(time_s)

    def is_outside(self, time_s: int) -> bool:
        return time_s < self.start_s or self.is_in_gap(time_s) or self.is_too_new(time_s)

    def forget_time(self, time_s: int) -> None:
        if not self.is_too_old(time_s):
            self.ranges = sorted([*(each for each in self.ranges if each[1] >= self.start_s), (time_s, time_s)])
        if len(self.ranges) > MAX_RANGE_COUNT:
            gaps = enumerate((left[1], right[0]) for left, right in zip(self.ranges, self.ranges[1:]))
            index = min((end_s - start_s, index) for index, (start_s, end_s) in gaps
                        if not any(start_s < each < end_s for each in (self.now_s, self.now_s + self.lag_s)))[1]
            self.ranges[index:index + 2] = [(self.ranges[index][0], self.ranges[index + 1][1])]

    def is_in_gap(self, time_s: int) -> bool:
        return self.now_s + MAX_ORIGIN_LEAD_S < time_s < self.now_s + self.lag_s - LAG_STEP_S - self.retention_s

    def _is_forgotten(self, time_s: int) -> bool:
        return any(first_s <= time_s <= last_s for first_s, last_s in self.ranges)
