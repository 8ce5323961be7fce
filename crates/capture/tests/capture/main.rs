mod build;
mod compression;
mod formats;
#[cfg(target_os = "linux")]
mod live;
mod time;
#[cfg(target_os = "linux")]
mod xdp;
