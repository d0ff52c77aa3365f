# Why the busiest host saturates with idle cores

**Question.** On separate machines one 8-core primary falls behind at 110,000 writes/s with two cores idle. One machine does not
show this. In which queue does a write wait at saturation?
