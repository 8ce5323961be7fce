mod build;
mod formats;
#[cfg(target_os = "linux")]
mod live;
mod public;
mod time;
