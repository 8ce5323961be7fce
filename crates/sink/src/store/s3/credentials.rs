//! Which of the `AWS_*` variables give the credentials.

/// The sources, each as the variables that it needs. The first that has them all is used.
///
/// A container's platform sets the last two for every program, so whatever the operator has set comes first.
const SOURCES: [&[&str]; 5] = [
    &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
    &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
    &["AWS_METADATA_ENDPOINT"],
    &["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"],
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
];

/// Removes the variables of all sources but one. The library has another order, and without a whole source it would
/// ask the cloud's metadata address unbidden.
pub fn keep_one_source(settings: &mut Vec<(String, String)>) -> Result<(), String> {
    let is_set = |name: &&str| settings.iter().any(|(key, _)| key == name);
    let half = |source: &[&str]| {
        let (set, missing) =
            (source.iter().copied().find(is_set)?, source.iter().find(|name| !is_set(name))?);
        Some(format!("{set} is set, but {missing} is not"))
    };
    // Half a pair of keys is a mistake, and no reason to act as someone else.
    if let Some(problem) = half(SOURCES[0]) {
        return Err(problem);
    }
    let Some(chosen) = SOURCES.into_iter().find(|source| source.iter().all(is_set)) else {
        let advice =
            SOURCES.into_iter().find_map(half).unwrap_or(format!("set {}", SOURCES[0].join(" and ")));
        return Err(format!("there are no S3 credentials; {advice}"));
    };
    let is_in = |source: &[&str], key: &String| source.contains(&key.as_str());
    settings.retain(|(key, _)| is_in(chosen, key) || !SOURCES.iter().any(|source| is_in(source, key)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(names: &[&str]) -> Result<Vec<String>, String> {
        let mut settings = names.iter().map(|name| (name.to_string(), "x".to_owned())).collect();
        keep_one_source(&mut settings)?;
        Ok(settings.into_iter().map(|(name, _)| name).collect())
    }

    #[test]
    fn each_source_is_taken_alone_and_outranks_the_later_ones() {
        for (index, source) in SOURCES.into_iter().enumerate() {
            assert_eq!(kept(source).unwrap(), source);
            assert_eq!(kept(&SOURCES[index..].concat()).unwrap(), source);
        }
    }

    #[test]
    fn half_a_source_is_named() {
        for source in SOURCES.into_iter().filter(|source| source.len() == 2) {
            assert!(kept(&source[..1]).unwrap_err().contains(&format!("{} is not", source[1])));
        }
        assert!(kept(&["AWS_SECRET_ACCESS_KEY", "AWS_METADATA_ENDPOINT"]).is_err());
    }
}
