//! Renewing credentials, and the list of revocations.

use crosstap_config::{
    Certificate, parties_named, read_revocations, renew, revocations_path, write_revocations,
};

use super::*;

fn cluster() -> (TempDir, Config) {
    let dir = TempDir::new().unwrap();
    create(dir.path(), &config("a")).unwrap();
    let config = Config::load(dir.path()).unwrap();
    (dir, config)
}

fn admins(config: &Config) -> Certificate {
    Certificate::parse(&config.credentials(&Identity::Admin).unwrap().certificate).unwrap()
}

#[test]
fn a_renewal_has_a_new_key_and_a_later_generation_in_the_same_cluster() {
    let (dir, config) = cluster();
    let (old, path) =
        (config.credentials(&Identity::Admin).unwrap(), config.credentials_path(&Identity::Admin));
    let first = admins(&config);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    renew(dir.path(), &Identity::Admin, 2 * DEFAULT_VALIDITY).unwrap();
    let second = admins(&config);
    assert!(second.expires_s >= first.expires_s + DEFAULT_VALIDITY.as_secs());
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);

    // Nothing but ca/ is needed.
    fs::remove_dir_all(dir.path().join("credentials")).unwrap();
    fs::remove_file(dir.path().join(FILE_NAME)).unwrap();
    renew(dir.path(), &Identity::Admin, DEFAULT_VALIDITY).unwrap();
    let new = config.credentials(&Identity::Admin).unwrap();
    assert!(new.is_of_same_cluster(&old) && new.private_key != old.private_key);
    assert!(first.generation < second.generation && second.generation < admins(&config).generation);
}

#[test]
fn a_slip_renews_nothing() {
    let ((dir, config), (other, _)) = (cluster(), cluster());
    let before = admins(&config);
    assert!(parties_named(dir.path(), &["node-n7".into()]).unwrap_err().to_string().contains("names nobody"));
    assert_eq!(parties_named(dir.path(), &["all".into()]).unwrap(), config.identities().collect());
    assert!(renew(dir.path(), &Identity::Admin, Duration::MAX).is_err());
    fs::copy(other.path().join("ca/authority.pem"), dir.path().join("ca/authority.pem")).unwrap();
    let error = renew(dir.path(), &Identity::Admin, DEFAULT_VALIDITY).unwrap_err();
    assert!(error.to_string().contains("another cluster"), "{error}");
    assert_eq!(admins(&config), before);
}

#[test]
fn a_list_of_revocations_that_is_cut_short_never_passes_for_a_shorter_one() {
    let (dir, config) = cluster();
    let (path, listed) = (revocations_path(dir.path()), [admins(&config), admins(&config)]);
    write_revocations(&path, listed.iter()).unwrap();
    assert_eq!(read_revocations(&path).unwrap(), listed);
    let text = fs::read(&path).unwrap();
    for length in 0..text.len() - 1 {
        fs::write(&path, &text[..length]).unwrap();
        assert!(read_revocations(&path).is_err(), "{length}");
    }
}
