//! The real binary, end to end: node processes on loopback, fed by real agents.

mod agents;
mod analyze;
mod clocks;
mod commands;
mod cut_off;
mod distance;
mod founding;
mod generated;
mod harness;
mod holding;
mod lab;
mod links;
mod live;
mod missing_taps;
mod monitoring;
mod moved_sink;
mod names;
mod privacy;
mod refeeds;
mod retired_key;
mod settings;
mod silences;
mod sink;
mod tap_order;
mod tunnels;
mod voters;
