# Stale and unknown values in the dashboard

**Problem.** Without a metadata quorum, the page showed RUNNING with an ETA. Without a coordinator it showed
0%, and a paused gateway caused no warning for 32 s. Each panel was rendered when its response arrived, so
nothing was rendered when none did.

**Rule.** The page is a function of five resources and their ages, which a timer checks. A shorter request
timeout was the alternative, but responses have taken 8.9 s at 120 shards under saturation, and would never
have arrived. Requests keep their 30 s, and an overdue value is displayed as unknown meanwhile. A ping
separates a paused gateway from a slow metadata group.

**Percent.** The mean over all rows showed 94.6% with most of the time to go. Elapsed time over elapsed time
plus ETA would fall during a stall and be lost in a takeover. The minimum over shards needs only their reports.
Its cost: a shard that waits for a worker holds it at 0%. The benchmark therefore still kills coordinators at
thresholds of the mean (`work_percent`), which leaves its timing as it was.

**ETA.** The 15 s window decayed to a rate near 0 after `pause`, which gave 41 minutes, and a shard with rate 0
was ignored. Index builds report nothing until they end, so the window is now 10 minutes. A control clears it.

**JSON.** A null `percent` would break scripts that compare it, so it remains a lower bound there. Clients could
ask the shards during a takeover, but each poll would cost 120 calls. Neither was built.

**Blocked writes** never reach a histogram of finished requests. A gauge scans the connections once a second.

**Wrong guess.** We assumed that a move's target reports the partition under its new id. It uses the old one,
which the browser test revealed by a missing row count.
