mod fixture;
mod lookup;
mod queries;
mod reports;
mod roll_ups;
mod table;
mod taps;
mod wholeness;
