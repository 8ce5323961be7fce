//! One module per command: its arguments and its `run`.

pub mod admin;
pub mod analyze;
pub mod bench;
pub mod check;
pub mod check_upgrade;
pub mod connections;
pub mod console;
pub mod demo;
pub mod generate;
pub mod init;
pub mod node;
pub mod packets;
pub mod records;
pub mod replay;
pub mod report;
pub mod ship;
pub mod status;
pub mod tap;
pub mod up;
pub mod verify;
