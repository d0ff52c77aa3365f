# The connections that follow a failover

**Question.** [At full size](steal-aware-profile.md#what-stands-in-the-way), a new primary on a saturated 2-core host served almost no client for 50 s. Do the gateways' own connection attempts keep it from recovering?
That needs a host whose two processors also pay for the network: one triple, and six gateways on a fourth host.
