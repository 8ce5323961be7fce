# The new Kafka client lacked gzip, and trusted fewer authorities

**Found by** a tester, a model that read the [change of client](../kafka-client.md). No release had these.

**How it showed.** A new shipper never started on a topic whose latest message was gzipped. A plain `.pem` in `SSL_CERT_DIR` was not trusted. Brokers that refused for lack of replicas were called silent.

**Cause.** The client was built without zlib. OpenSSL wants hashed names in a folder. librdkafka repeats such refusals without a word.

**Fix.** It has zlib, and is given the authorities that ClickHouse's client loads. The message now names both causes, but still cannot say which it is.

**Tests.** `the_client_has_every_compression`, `a_broker_is_trusted_by_any_file_in_the_folder_of_authorities`.
