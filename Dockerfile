FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked -p crosstap && strip target/release/crosstap

FROM debian:bookworm-slim
# An S3 sink's certificate is checked against the system's authorities.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --create-home --home-dir /var/lib/crosstap crosstap
COPY --from=build /src/target/release/crosstap /usr/bin/crosstap
USER crosstap
WORKDIR /var/lib/crosstap
ENTRYPOINT ["crosstap"]
CMD ["demo"]
