//! Reads of other nodes' marks, which may take longer than those nodes wait for an answer.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The mark of each node that was last found in the sink.
#[derive(Clone, Default)]
pub struct MarkReads(Arc<Mutex<HashMap<String, u64>>>);

impl MarkReads {
    fn found(&self, node: &str) -> Option<u64> {
        self.0.lock().unwrap().get(node).copied()
    }

    /// What `read` says within `limit` of whether the sink has the mark. It goes on after that, and what it finds
    /// answers the next question. Its failure to find the mark is not kept, since that may have been written since.
    pub async fn sees(
        &self,
        node: &str,
        mark: u64,
        limit: Duration,
        read: impl Future<Output = Option<bool>> + Send + 'static,
    ) -> Option<bool> {
        if self.found(node) == Some(mark) {
            return Some(true);
        }
        let (found, node) = (self.0.clone(), node.to_owned());
        let read = tokio::spawn(async move {
            let sees = read.await?;
            found.lock().unwrap().extend(sees.then_some((node, mark)));
            Some(sees)
        });
        tokio::time::timeout(limit, read).await.ok()?.ok()?
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_read_that_finds_a_mark_too_late_answers_the_next_question_about_it() {
        for (sees, next_answer) in [(true, Some(true)), (false, None)] {
            let (reads, (finish, read)) = (MarkReads::default(), oneshot::channel());
            assert_eq!(reads.sees("n1", 7, Duration::ZERO, async { read.await.ok() }).await, None);
            finish.send(sees).expect("the read goes on");
            while Arc::strong_count(&reads.0) > 1 {
                tokio::task::yield_now().await;
            }
            assert_eq!(reads.sees("n1", 7, Duration::ZERO, pending()).await, next_answer);
            assert_eq!(reads.sees("n1", 8, Duration::ZERO, pending()).await, None, "it has restarted");
            assert_eq!(reads.sees("n2", 7, Duration::ZERO, pending()).await, None);
        }
    }
}
