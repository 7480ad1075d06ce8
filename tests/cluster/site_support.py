"""The two kinds of site's store, as tests see them."""

import contextlib
import re


class _Site:
    def configure(self, config):
        with open(config, "a") as file:
            file.write(f'\n[site_store]\nlocation = "{self.location}"\ndurable = true\n{self.more(config.parent)}\n')

    def is_labelled(self):
        return any(name.endswith("LOOMSPLIT-STORE") for name in self.names())

    def objects(self):
        return [name for name in self.names() if re.search(r"/\w{64}-\d+-\w{32}$", name)]

    def stored_bytes(self):
        return sum(int(name.split("-")[-2]) for name in self.objects())


class SiteFolder(_Site):
    def __init__(self, location, word="trusted_workers = false"):
        self.location, self.secrets, self.word = location, [], word
        location.mkdir(exist_ok=True)

    def more(self, _):
        return self.word

    def reword(self, config, word):
        """The section is the file's last."""
        config.write_text(re.sub("trusted_workers.*", "", config.read_text()) + word + "\n")

    def names(self):
        return [str(path) for path in self.location.rglob("*")]

    @contextlib.contextmanager
    def outage(self):
        """As if it weren't mounted."""
        (own,) = self.location.iterdir()
        own.rename(self.location.with_name("away"))
        yield
        self.location.with_name("away").rename(own)


class SiteBucket(_Site):
    def __init__(self, server, endpoint=None):
        self.server, self.endpoint, self.bucket = server, endpoint or server.endpoint, server.make_bucket()
        self.location, self.secrets = f"s3://{self.bucket}/a site/", [server.access_key, server.secret_key, "X-Amz-"]

    def more(self, folder):
        keys = f'access_key = "{self.server.access_key}"\nsecret_key = "{self.server.secret_key}"\n'
        (folder / "site.toml").write_text(f'endpoints = ["{self.endpoint}"]\n{keys}')
        return 's3 = "site.toml"'

    def names(self):
        return list(self.server.sizes(self.bucket))

    @contextlib.contextmanager
    def outage(self):
        self.server.kill()
        yield
        self.server.start()
