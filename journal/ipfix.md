# IPFIX

Carriers have flow collectors already, and a model that tried 0.8.0 as an operator could not feed one. IPFIX has no null, no acknowledgement, and no element for a partial record.

## Saying that a record is partial

| Option | Result |
|---|---|
| An element of our own | We have no enterprise number, and nfdump and pmacct drop what they do not know. The record would pass for whole |
| `flowEndReason` 5 alone | Built first. nfdump 1.7.1 stores it, but shows it only with `-o raw`: not in JSON, and no filter takes it |
| An observation domain for each scope | Not built. Collectors would see several exporters |
| **`ingressInterface` 1 to 4, beside `flowEndReason`** | nfdump and pmacct show it without any setting. It is no real interface, so the taps' names go in `interfaceName` |

## Delivery

- **TCP.** A write that returns proves nothing. A host that closes with unread bytes resets the connection, so a clean close after ours proves that the collector read them. That costs a connection for each batch.
- **UDP.** A connected socket hears of ICMP's "port unreachable", so the shipper waits for a collector that is down. Errors come late [and seldom](bugs/ipfix-drained-into-a-stopped-collector.md), and one fails all files that are not yet confirmed.
- **Templates in every datagram** take about a tenth of its bytes. The usual timer would lose all records between a collector's start and the next template.
- **The rate.** On a busy machine, nfdump with its default socket buffer lost 0.2 to 1.1% at about 57,000 records a second, 5 to 12% at 140,000, and up to 0.07% at 20,000. With 8 MB it lost none at 100,000.
  So no default is safe for every collector, and the manual asks for the buffer. Full load makes far more, and needs `--rate`, `--sample` or several collectors.
- **Waiting 100 ms for a refusal after every batch** held one file to 150,000 records a second. Now TCP waits two round trips, and UDP beside the next files: 1.4 to 1.7 M a second over TCP.

## Sampling and filters

The sample goes by a hash of the endpoints, so that a connection's pieces stay together. It is taken after the pseudonyms: a hash of real addresses would give a few of their bits away with each record.

pmacct 1.7.7 scaled its totals by `samplingInterval` in an options record. nfdump 1.7.1 scaled none of six forms: elements 34, 48 to 50 and 302 to 306, in options or in the flow. It also counts the options record as a sequence error.

Filters and the sample are refused for ClickHouse, since `records` would call a short answer whole.

## Collectors

On 64 records of real traffic, pmacct's packets and bytes equalled the records' in both directions. The tests hold nfdump and tshark to each record.
