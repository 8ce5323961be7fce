# Under a Kafka quota every throttled batch was sent again, and three set-ups did not work

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** A topic got 2.7 M messages for 1 M records, although no request had failed. One silent broker among those named failed half of the runs. `kafkas://[IPv6]` never connected. 1,024 partitions used up the descriptors.

**Cause.** rskafka 0.6, its latest release, takes a throttled success for a failure. It also tries brokers with no time limit, and opens a socket for each partition.

**Fix.** The client is [librdkafka](../kafka-client.md) now. A failed try keeps the messages that are on their way, and sends only those that were refused. Each message has a header that names its pseudonyms, and a new shipper
compares each partition's latest with its own.

**Cost.** See that page.

**Tests.** Those in `crates/cli/tests/cluster/shipping/kafka.rs`. With 0.7.0 the one of silent brokers fails by chance, and the others always. No real broker was tried, and neither was SASL or a user who may only write.
