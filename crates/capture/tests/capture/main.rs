#[cfg(target_os = "linux")]
mod live;
mod public;
