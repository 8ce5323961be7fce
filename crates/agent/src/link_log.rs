//! Decides which of a link's events are logged. A link is retried five times a second, so each error is logged only once.

use std::io::ErrorKind;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trouble {
    Unreachable(ErrorKind),
    Lost,
    OtherCluster,
}

/// The troubles since the node last spoke. A handshake does not end them: a node that waits to join
/// accepts each link and closes it at once.
#[derive(Default)]
pub struct LinkLog {
    told: Vec<Trouble>,
}

impl LinkLog {
    /// Returns whether this is news.
    pub fn handle_trouble(&mut self, trouble: Trouble) -> bool {
        let is_news = !self.told.contains(&trouble);
        self.told.extend(is_news.then_some(trouble));
        is_news
    }

    /// Returns whether this ends some trouble.
    pub fn handle_message(&mut self) -> bool {
        !std::mem::take(&mut self.told).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_closes_every_link_is_logged_once_until_it_speaks() {
        let mut log = LinkLog::default();
        assert!(!log.handle_message());
        let refused = Trouble::Unreachable(ErrorKind::ConnectionRefused);
        for _outage in 0..2 {
            let troubles = [refused, refused, Trouble::Lost, Trouble::Lost, refused, Trouble::Lost];
            assert_eq!(
                troubles.map(|trouble| log.handle_trouble(trouble)),
                [true, false, true, false, false, false]
            );
            assert_eq!([log.handle_message(), log.handle_message()], [true, false]);
        }
    }
}
