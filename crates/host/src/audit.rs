//! Log lines that must have been written before an answer is given.

use std::io;
use std::sync::{Arc, OnceLock};

use tokio::sync::Mutex;

/// Writes what its argument logs before it returns, whatever the log's level.
pub type LogAtOnce = dyn Fn(&dyn Fn()) -> io::Result<()> + Send;

/// It takes one line at a time, so that a log that hangs takes only one thread.
#[derive(Clone)]
pub struct AuditLog(Arc<Mutex<Box<LogAtOnce>>>);

static OF_PROCESS: OnceLock<AuditLog> = OnceLock::new();

impl AuditLog {
    pub fn new(log: Box<LogAtOnce>) -> AuditLog {
        AuditLog(Arc::new(Mutex::new(log)))
    }

    /// Makes it the one that [`log`] uses, unless there is one.
    pub fn install(self) {
        _ = OF_PROCESS.set(self);
    }

    /// Returns once what `event` logs has been written. Give no answer if it fails.
    pub async fn log(&self, event: impl Fn() + Send + 'static) -> io::Result<()> {
        let log = self.0.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || log(&event)).await?
    }
}

/// [`AuditLog::log`] on the process's own.
pub async fn log(event: impl Fn() + Send + 'static) -> io::Result<()> {
    OF_PROCESS.get().ok_or_else(|| io::Error::other("this process has no log"))?.log(event).await
}
