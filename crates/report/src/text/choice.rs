//! Which columns a user wants to see, and in which unit of time.

use super::Value;

const MICROS: &str = "_us";
const MILLIS: &str = "_ms";

#[derive(Clone, Debug, Default, clap::Args)]
pub struct ColumnChoice {
    /// Only these columns, in this order. A name that ends in _us may end in _ms instead
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub columns: Vec<String>,
    // Spares a reader three digits. Off, since programs know the columns by their released names. Give it for reading. It
    // has no gain in speed, and no journal entry.
    /// Give every column of microseconds in milliseconds, with a name that ends in _ms
    #[arg(long)]
    pub ms: bool,
}

/// Takes the chosen columns from whole rows.
pub struct Projection {
    pub names: Vec<String>,
    sources: Vec<Source>,
}

struct Source {
    index: usize,
    is_scaled: bool,
}

impl ColumnChoice {
    pub fn is_made(&self) -> bool {
        self.ms || !self.columns.is_empty()
    }

    /// Chooses among `all`. If no column is named, it takes those whose index `is_usual`.
    pub fn project(&self, all: &[&str], is_usual: impl Fn(usize) -> bool) -> Result<Projection, String> {
        let in_millis = |name: &str| Some(format!("{}{MILLIS}", name.strip_suffix(MICROS)?));
        let source = |index: usize| Source { index, is_scaled: self.ms && all[index].ends_with(MICROS) };
        let find = |name: &str| {
            let scaled = || all.iter().position(|own| in_millis(own).as_deref() == Some(name));
            (all.iter().position(|&own| own == name).map(source))
                .or_else(|| scaled().map(|index| Source { index, is_scaled: true }))
                .ok_or_else(|| format!("there is no column {name:?}. These rows have {}", all.join(", ")))
        };
        let sources: Vec<_> = match self.columns.is_empty() {
            true => (0..all.len()).filter(|&index| is_usual(index)).map(source).collect(),
            false => self.columns.iter().map(|name| find(name.trim())).collect::<Result<_, _>>()?,
        };
        let mut names = Vec::new();
        for &Source { index, is_scaled } in &sources {
            let name = in_millis(all[index]).filter(|_| is_scaled).unwrap_or_else(|| all[index].to_owned());
            if names.contains(&name) {
                return Err(format!("the column {name} is named twice"));
            }
            names.push(name);
        }
        Ok(Projection { names, sources })
    }
}

impl Projection {
    pub fn of(&self, row: &[Value]) -> Vec<Value> {
        let cell = |source: &Source| match row[source.index] {
            Value::Number(micros) if source.is_scaled => Value::Decimal(micros as f64 / 1000.0),
            Value::Decimal(micros) if source.is_scaled => Value::Decimal(micros / 1000.0),
            ref value => value.clone(),
        };
        self.sources.iter().map(cell).collect()
    }
}
