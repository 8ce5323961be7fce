mod build;
mod compression;
mod formats;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod kernels;
#[cfg(target_os = "linux")]
mod live;
mod time;
#[cfg(target_os = "linux")]
mod xdp;
