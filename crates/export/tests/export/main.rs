mod bare;
mod nats;
mod prefixes;
mod records;
mod systems;
