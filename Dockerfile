FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked -p crosstap && strip target/release/crosstap

FROM debian:bookworm-slim
# An S3 sink's certificate is checked against the system's authorities.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates libcap2-bin \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --create-home --home-dir /var/lib/crosstap crosstap
COPY --from=build /src/target/release/crosstap /usr/bin/crosstap
# Only a file can give NET_RAW and BPF to a user other than root. They are on a copy, which the entry point runs only to
# capture, because such a file cannot be run at all where the container lacks one.
RUN install -D /usr/bin/crosstap /usr/libexec/crosstap/crosstap && setcap cap_net_raw,cap_bpf=ep /usr/libexec/crosstap/crosstap
COPY packaging/container-entrypoint /usr/libexec/crosstap/entrypoint
USER crosstap
WORKDIR /var/lib/crosstap
ENTRYPOINT ["/usr/libexec/crosstap/entrypoint"]
CMD ["demo"]
