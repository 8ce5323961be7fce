# Kafka's client

## Problem
rskafka [sent every throttled batch again](bugs/kafka-client-repeats-and-stalls.md), and had three lesser faults. The repeat happens inside the library, where a caller cannot see it.

## Options
| Client | Verdict |
|---|---|
| A later rskafka | There is none. |
| krafka 0.28 | Still the series that [could not talk to the mock cluster](shipping.md#kafkas-client). Not tried again. |
| Our own requests | Leaders, retries, TLS and SASL would be ours to get right, with no broker to test against. Not tried. |
| rdkafka 0.40, with librdkafka 2.16 | Chosen. It ended all four faults. |

Its defaults would bring the repeats back, by its documentation. A message that times out in the queue may still be appended, so messages have no time limit, and the shipper judges by whether any is acknowledged.
Requests that wait behind a broker's pause can time out too, so only five are in flight to a broker. Idempotence stays off, since older brokers want a further right for it.

## Cost
A build needs make, Perl and a C++ compiler, and compiles OpenSSL and librdkafka. They are linked statically, so the program needs no further library, but has a second implementation of TLS.
The CPU time for each record was not measured again.
