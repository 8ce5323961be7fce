mod bare;
mod prefixes;
mod records;
mod systems;
