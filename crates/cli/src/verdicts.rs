//! Begins the explanations of `records` and `connections` with what the kept packets show.

use std::io::{self, Write};

use crosstap_config::{Config, Identity};
use crosstap_evidence::{Account, Connection, Fetched, Fetcher, Selection};
use crosstap_net::AdminClient;
use crosstap_report::Explanation;

/// The packets of so many connections are fetched, with one request.
const JUDGED: usize = 100;

/// The explanations that wait for their verdicts.
pub struct Verdicts {
    config: Config,
    waiting: Vec<(Connection, Explanation)>,
    has_more: bool,
}

impl Verdicts {
    /// `None` without the administrator's credentials, which alone can fetch packets.
    pub fn new(config: &Config) -> Option<Verdicts> {
        let may_ask = config.credentials_path(&Identity::Admin).exists();
        may_ask.then(|| Verdicts { config: config.clone(), waiting: Vec::new(), has_more: false })
    }

    /// The first wait. Once there are too many, they are printed, and later ones get no verdict.
    pub fn print(&mut self, connection: Connection, explanation: Explanation) -> io::Result<()> {
        if self.waiting.len() == JUDGED {
            self.flush()?;
            self.has_more = true;
            eprintln!("crosstap: only the first {JUDGED} connections' packets are judged");
        }
        if self.has_more {
            return writeln!(io::stdout(), "{explanation}");
        }
        self.waiting.push((connection, explanation));
        Ok(())
    }

    /// An explanation is whole without a verdict, so a cluster that cannot be asked is only noted.
    pub fn flush(&mut self) -> io::Result<()> {
        if self.waiting.is_empty() {
            return Ok(());
        }
        // The caller is in the midst of a search, whose runtime cannot be blocked on.
        let fetched =
            std::thread::scope(|scope| scope.spawn(|| self.fetch()).join().expect("a panic aborts"));
        let fetched =
            fetched.inspect_err(|error| eprintln!("crosstap: there are no verdicts: {error:#}")).ok();
        for (connection, mut explanation) in self.waiting.drain(..) {
            if let Some(fetched) = &fetched {
                Account::of(&connection, fetched).add_to(&mut explanation);
            }
            writeln!(io::stdout(), "{explanation}")?;
        }
        Ok(())
    }

    #[tokio::main(flavor = "current_thread")]
    async fn fetch(&self) -> anyhow::Result<Fetched> {
        let mut selection = Selection::default();
        self.waiting.iter().for_each(|(connection, _)| selection.add(connection));
        let fetcher = Fetcher::new(AdminClient::new(&self.config)?);
        let fetched = fetcher.fetch(selection, None, Fetcher::USUAL_PACKETS).await?;
        anyhow::ensure!(fetched.has_answers(), "{}", fetched.missing().join("; "));
        Ok(fetched)
    }
}
