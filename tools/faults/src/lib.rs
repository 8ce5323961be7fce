//! The fault test. A [`rig`] runs one of the [`scenarios`] on real processes, they and [`watch`] leave
//! [`evidence`] in a directory, and [`check`] judges that directory alone. `README.md` has the method.

pub mod check;
pub mod evidence;
pub mod rig;
pub mod scenarios;
pub mod watch;
