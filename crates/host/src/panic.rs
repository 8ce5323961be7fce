//! A panic ends the process, except in work that is marked as safe to abandon.
//!
//! Left to unwind, a panic would end only its own thread or task. The node would go on reporting that it is
//! well, and the cluster would not replace it.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

/// How long a panic waits for standard error. The process's other threads run on meanwhile.
const LAST_WORDS: Duration = Duration::from_secs(2);

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
    /// The payload that unwinds has the message, but only the panic hook sees the source location.
    static LOCATION: Cell<Option<String>> = const { Cell::new(None) };
}

/// From now on, a panic outside [`contain`] calls `flush_log`, prints its message and aborts. Call it first in `main`.
pub fn abort_unless_contained(flush_log: fn()) {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if !IS_CONTAINED.get() {
            _ = std::thread::Builder::new().spawn(|| {
                std::thread::sleep(LAST_WORDS);
                std::process::abort()
            });
            flush_log();
            print(info);
            std::process::abort();
        }
        LOCATION.set(info.location().map(ToString::to_string));
    }));
}

/// Runs `work`, and turns a panic on this thread into its message.
///
/// After an error, the caller must discard everything that `work` could change.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    let was_contained = IS_CONTAINED.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    result.map_err(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let message = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        match LOCATION.take() {
            Some(location) => format!("{message} (at {location})"),
            None => message.into(),
        }
    })
}
